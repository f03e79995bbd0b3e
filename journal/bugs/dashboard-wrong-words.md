# dashboard-wrong-words: several pages misread a right answer

**Fixed.**

**Who found it.** An independent check of the dashboard, by a model, in a real browser on a lab fleet.

| how it showed | cause | fix |
| --- | --- | --- |
| An evacuation by selector was "Evacuate all", in its Cancel dialog too. | The page did not read the selector, mode or canaries, and took a soak of 0 for no setting. | The title has the selector, and the terms have the rest. |
| 2 of 8 hosts were "in service" after a roll. | The filter went by a tile's look. | A patched host counts as in service, in the legend too. |
| A token with curly quotes gave "Lost the controller". | `fetch` fails alike for a bad header and an outage. | It is called a bad token. The first fix still showed the banner for a frame, as any refused token did, and the test caught that. |
| With no leader, "No agent has reported yet". | An empty, partial list was shown as empty. | It shows only which cells it lacks. |
| The guest `db` was "Db". | Any first word of letters was capitalised. | Only a few common words are. |
| "Guests running 0 of 6" in a healthy evacuation. | No moving guest counted. | It is a range, "0 to 6 of 6". See below. |
| "Keep it running" for a paused job, and "The canary r0h1, r1h0 is". | Fixed words. | "Keep the job", and a plural. |
| A long name overflowed a phone, and badges had a contrast of 4.3 to 1. | The styles. | Names wrap, and the light theme's colours are darker. |

**Test.** `web/test/pages.test.ts`, whose tests all fail without the fixes.

**Cost.** Some of the controller's sentences now begin with a small letter.

**The first fix of "Guests running" guessed.** It counted a moving guest unless its move was paused, reconciling or in its handover. An independent check of that fix, by a model, cut a rack's power in a pre-copy, and 20 s later read "Guests running 1 of 1" beside "Rack r0 is silent".
A guest is `migrating` whether or not its host is heard, so the page can't know. It now gives both bounds. The test is "a guest in a move is counted neither as running nor as stopped", which replaces one that demanded the guess.
