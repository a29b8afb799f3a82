# A stuck merge counted as moving

The simulator found it before the new core was released.

**How it showed.** A change of the map never ended. In a hostile owner's namespace, one member held a ceiling that the others' charter ruled out, and a merge from everyone waited to reach it.

**Cause.** Such a ceiling is ignored, and such a namespace excused, only once its merge has stood still for a while. But a watermark at the minimum ballot counted as moving on every tick, even while the merge was held back.

**Fix.** That now counts only once the namespace has merged. The first guess was a deadlock between a newcomer and the members that stay, which was only how the wait spread to other namespaces.

**Test and cost.** Two seeds stalled before the fix and passed with it. The mutant `level-merge-counts-as-moving` undoes it. It adds no work.

**Another stall with the same symptom.** In two more seeds a peer listed two tops that were lower than the merger's, and the simulator had left room for one hint. Each listing shed one, and began again.
A session with no hints now takes a whole page. The product's bound of 65,536 hints is far above a page, so only the simulator met this.
