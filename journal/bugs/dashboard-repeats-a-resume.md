# dashboard-repeats-a-resume: one press of Resume was carried out twice, and undid a later pause

**Fixed.** Found by an independent check of clients' records, by a model.

**How it showed.** A connection broke after the controller had carried out a resume, and another operator paused the job. Chromium sent the request again by itself, which was refused as overtaken. The dashboard then dated it anew, and the job ran.

**Cause.** Only a new job had an `Idempotency-Key`. This is the twin of [a bug of `ferry`](api-repeat-undoes-a-later-request.md).

**Fix.** `post` gives every change a key, which all of its copies share.

**Test.** `dashboard_repeats_a_resume`, in Chromium against a real controller. It failed before the fix.
