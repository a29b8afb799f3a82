# A cloned client repeated its nonces

**Found by** a model that read the manual for warnings that stand in for a fix.

**How it showed.** Two copies of one process, as from a checkpoint or a machine's snapshot, encrypted different values under the same nonces. A server that had both ciphertexts could combine them, and learn about the plaintexts.

**Cause.** Nonces came from a generator in the process's memory. So did the key of a snapshot's temporary file.

**Fix.** Both come from the kernel. It gives each process its own numbers, and Linux reseeds when a hypervisor reports a clone. A nonce that is derived from the plaintext would also cover a hypervisor that reports nothing, but it needs a second pass over every value.

**What is left.** A clone has its original's ballots and unfinished calls. Each copy then is that client, to every server, so the manual still says not to clone one.

**Elsewhere.** Keys and secrets already came from the kernel. The other uses of the generator pick samples, pauses and names.

**Test.** `a_copy_of_the_process_uses_other_nonces` failed before the fix. The temporary file's key has no test.

**Cost.** One system call for each write. The first form of the fix made 24, since `rand` draws an array one element at a time, and that [cost a third of the payments](../cost-of-0.4.1.md#where-that-cost-came-from).
A profile had shown the time in the kernel, and I wrongly took it for the price of one call. `a_nonce_takes_one_call_to_the_kernel_and_not_one_for_each_byte` counted 24,072 calls for 1,000 writes.
