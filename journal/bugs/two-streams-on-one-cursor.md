# Two streams on one cursor garbled their file

**Found by** an independent tester, a model, who started `changes --until-now >> FILE` while the last run was at work. With values of 100 KB, dozens of lines were no JSON, and both runs exited with 0.

**Cause.** `changes` took no lock, unlike `backup` and `export`.

**Fix.** It locks `CURSOR.lock` before it looks at its output. The cursor itself is replaced at each save, and so can't hold the lock.

**Test.** `a_second_stream_on_one_cursor_is_refused_and_leaves_the_output_alone`.
