# Sequenced commits at Harborline's size

**The question.** On 32 cores, 400 stores use the whole machine before they commit anything, so no run there can say what limits a large cluster that has enough CPU.
Only more machines can answer these.

1. Do sequenced commits work at all on 1,000 stores, what is their lag at 25 commits a second each, and what does control cost?
2. Do 400 stores carry 250,000 commits a second, with what lag through faults, and which commit protocol is better there?
3. The first full-size run collapsed, and its consumers fell behind. Do the fixes hold on the same kind of machines?
