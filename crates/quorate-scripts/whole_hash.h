/*
** Has Lua hash every byte of a string. Its own function samples 32, so it takes time in the square of their count to
** make strings that differ only in the others, such as records that differ in their ids.
**
** lua.h includes this as LUA_USER_H, which is before it has named these types.
*/
#ifdef lstring_c

#include <stdint.h>

typedef LUA_NUMBER lua_Number;
typedef struct lua_Debug lua_Debug;
typedef void (*lua_Hook) (lua_State *L, lua_Debug *ar);

#include "lstring.h"

static TString *newlstr (lua_State *L, const char *str, size_t l, unsigned int h);
TString *luaS_newshortstr (lua_State *L, const char *str, size_t l);

static unsigned int hash_long (const char *str, size_t l) {
  uint64_t hash = l, word;
  for (size_t at = 0; at < l; at += sizeof word) {
    /* The last word may overlap the one before it. */
    memcpy(&word, str + (at + sizeof word < l ? at : l - sizeof word), sizeof word);
    hash = (hash ^ word) * UINT64_C(0x9e3779b97f4a7c15);
    hash ^= hash >> 32;
  }
  return (hash * UINT64_C(0x9e3779b97f4a7c15)) >> 32;
}

/* A short string keeps Lua's own hash, which decides the order of a table's keys. */
TString *luaS_newlstr (lua_State *L, const char *str, size_t l) {
  if (l < 32) return luaS_newshortstr(L, str, l);
  unsigned int hash = hash_long(str, l);
  for (GCObject *it = G(L)->strt.hash[lmod(hash, G(L)->strt.size)]; it; it = it->gch.next) {
    TString *known = rawgco2ts(it);
    if (known->tsv.hash == hash && known->tsv.len == l && memcmp(str, getstr(known), l) == 0) {
      if (isdead(G(L), it)) changewhite(it);
      return known;
    }
  }
  return newlstr(L, str, l, hash);
}

/* This renames the definition in lstring.c. */
#define luaS_newlstr luaS_newshortstr

#endif
