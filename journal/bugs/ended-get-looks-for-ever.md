# A get that has timed out takes second looks for ever

The author of [second looks](../tuning-the-client.md#reads-that-race-with-writes), a model, found it in one of 600 new seeds. No release has it.

## How it showed

A client sent 95,000 lookups of one undecided key, each as soon as the last was answered, until the run had used up its steps. No answer was wrong.

## The cause

A get's job notes that it has had its second look. A job that had ended could note nothing, so its key was given another look each time.

## The fix

No get that has ended is put in a lookup again, whatever the reason for the repeat.

## The test

`a_get_that_has_timed_out_takes_no_further_looks`, with the mutant `ended-get-looks-again`.

## Cost

A repeated get looks in one more table.
