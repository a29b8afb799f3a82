# Transactions

## Problem

A transfer took 15 rounds and a recovery routine in Ledgerline, and a crash between its debit and its credit left money that nothing found.
Transactions had to work beside blind puts, which never look at a key, and without showing replicas which keys belong together.
