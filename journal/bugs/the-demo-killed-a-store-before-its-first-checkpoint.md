# The demo killed a store before its first checkpoint

**Found by** a run of CI on crowded cores.

**How it showed.** The demo's first scene was empty, so its output differed from the README's. The totals were right. Pausing the capture nodes through the first scene shows it every time.

**Cause.** Each scene began by the clock, whatever the one before had shown. A slow status could also put two headings out of order.

**Fix.** The scenes begin one after another, and each ends with a checkpoint. To wait only in the first would have left the others to chance. The split still goes on into the next scene if it is slow.

**Test.** `TestTheCommandsOfTheREADMEPrintWhatItShows`, which failed only by chance. No test pauses the demo's nodes.

**Cost.** The demo prints three more lines.
