# dashboard-pause-gives-no-sign: a button did not show that it waited, and its error outlasted the outage

**Fixed.**

**Who found it.** An independent check of the dashboard, by a model, in a real browser on a lab fleet.

**How it showed.** With every controller frozen, Pause gave no sign. "The controller does not answer" then stayed beside "Live".

**Cause.** A button had no state, and only the next press cleared an error.

**Fix.** A button says that it waits. Once the controller answers again, the error says that the change has not taken effect, which the operator still needs to know. It goes when the change is made, or can no longer be.

**Test.** "a pause shows that it waits" in `web/test/clicks.test.ts`.

**Cost.** None.
