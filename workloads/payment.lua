local order, payer, payee, amount = KEYS[1], KEYS[2], KEYS[3], ARGV[1]
local function cents(text)
    return #text <= 15 and (text == '0' or text:match('^[1-9]%d*$')) and tonumber(text)
end
if not cents(amount) or amount == '0' then return 'bad amount' end
local terms, paid = amount .. ' ' .. payee, redis.call('GET', order)
if paid then return paid == terms and 'paid' or 'order reused' end
local funds = cents(redis.call('GET', payer) or '0')
local held = cents(redis.call('GET', payee) or '0')
if not funds or not held then return 'bad balance' end
if funds < cents(amount) then return 'too little' end
if held + cents(amount) >= 1e15 then return 'too much' end
-- Each of these fails if its key holds something other than a list.
redis.call('LLEN', KEYS[4])
redis.call('LLEN', KEYS[5])

redis.call('DECRBY', payer, amount)
redis.call('INCRBY', payee, amount)
redis.call('SET', order, terms)
redis.call('RPUSH', KEYS[4], cjson.encode({order = order, change = '-' .. amount}))
redis.call('RPUSH', KEYS[5], cjson.encode({order = order, change = amount}))
return 'paid'
