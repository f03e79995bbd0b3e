# dashboard-pause-gives-no-sign: a button did not show that it waited, and its error outlasted the outage

**Fixed.**

**Who found it.** An independent check of the dashboard, by a model, in a real browser on a lab fleet.

**How it showed.** With every controller frozen, Pause gave no sign. "The controller does not answer" then stayed beside "Live".

**Cause.** A button had no state, and only the next press cleared an error.

**Fix.** A button says that it waits. Once the controller answers again, the error says that the change has not taken effect, which the operator still needs to know. It goes when the change is made, or can no longer be.

**Test.** "a pause shows that it waits" in `web/test/clicks.test.ts`.

**Cost.** None.

**The first fix caused a bug,** which an independent check of it, by a model, found. The Cancel dialog stayed open while its cancel waited, and still offered "Keep the job". That closed the dialog, and the page then sent the cancel all the same.
Now that button is disabled while the cancel waits, and Escape does not dismiss the dialog. So it can cover the page for up to 16 s. The test is "nothing offers to keep a job while its cancel waits".
