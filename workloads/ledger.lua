local order, payer, payee, original = KEYS[1], KEYS[2], KEYS[3], KEYS[4]
local goal, amount, overdraft = ARGV[1], ARGV[2], tonumber(ARGV[3] or 0)
local is_goal = goal == 'paid' or not original and (goal == 'held' or goal == 'released')
if not is_goal or payer == payee or #amount > 15 or not amount:find('^[1-9]%d*$') then return 'bad order' end

-- An order holds its state, how much of it has been refunded, and its terms.
local terms = amount .. ' ' .. payer .. ' ' .. payee .. ' ' .. (original or '')
local known, state = redis.call('GET', order), 'new'
if known then
    local first
    state, first = known:match('^(%a+) %d+ (.*)')
    if first ~= terms then return 'order reused' end
    if state ~= 'held' or goal == 'held' then return state end
end
local function finish(outcome)
    redis.call('SET', order, outcome .. ' 0 ' .. terms)
    return outcome
end

local function balance(account)
    return (redis.call('LINDEX', account, -1) or '0 '):match('^(%-?%d+) ') + 0
end
local debit = (goal == 'released' and 0 or amount) - (state == 'held' and amount or 0)
local credit = goal == 'paid' and tonumber(amount) or 0
local funds, takings = balance(payer) - debit, balance(payee) + credit
local is_possible = (debit <= 0 or funds >= -overdraft) and math.abs(funds) < 1e15 and takings < 1e15
if not is_possible then return finish(state == 'held' and 'held' or 'declined') end
if original then
    local back, paid, parties = (redis.call('GET', original) or ''):match('^paid (%d+) (%d+) (.*)')
    if parties ~= payee .. ' ' .. payer .. ' ' or back + amount > tonumber(paid) then return finish('declined') end
    redis.call('SET', original, string.format('paid %.0f %s %s', back + amount, paid, parties))
end

if debit ~= 0 then redis.call('RPUSH', payer, string.format('%.0f %.0f %s', funds, -debit, order)) end
if credit ~= 0 then redis.call('RPUSH', payee, string.format('%.0f %.0f %s', takings, credit, order)) end
return finish(goal)
