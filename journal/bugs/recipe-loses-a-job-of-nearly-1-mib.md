# Celery's recipe lost a job of just under 1 MiB

**Found by** a tester, a model.

**Cause.** A worker's note of a job is about 60 bytes longer than the job. So a job could fit its queue and not the note, which the worker writes after it has taken the job.

**The fix.** The recipe refuses the producer of a job of over 1,000,000 bytes. Giving the job back would have made the worker take it for ever.

**Test.** `test_the_recipe_refuses_a_job_that_a_worker_could_not_note`, which failed with the old recipe.

**Cost.** Jobs of 1,000,000 to about 1,048,500 bytes ran before, and are now refused.
