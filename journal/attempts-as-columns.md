# Attempts as columns

## Members that meet a rival
