# api-repeat-has-no-receipt: the repeats of an enrolment, and of a change that had found nothing to do, were carried out

**Fixed.** Found by an independent check of the API, by a model.

**How it showed.** A creation of a guest that existed got 201. After an election and a deletion, its repeat made the guest again. The repeat of an enrolment lacked what the first had enrolled, and took a domain that had started since (P23, P28).

**Cause.** A receipt was stored only with a changed record. An enrolment had a receipt for each guest, and none for itself.

**Fix.** A receipt that no other write carries gets its own, and the answer waits for that. One cell keeps an enrolment's whole answer as a receipt.
A repeat sends again only those creations that had got no answer, each under its own receipt. A page that only refuses hosts or names has done nothing, and is not kept.

**Tried in vain.** To keep every row made a passing refusal last (`enrolment_keeps_a_passing_refusal`, from an independent check by a model). To keep no page with a refusal had its repeat carried out (`refusal_lets_an_enrolment_be_repeated`).

**What it does not cover.** If that cell loses its leader just then, the enrolment is answered all the same, and its repeat is carried out.

**Test.** `repeat_of_an_idle_change_acts_after_an_election` and `repeated_enrolment_takes_a_later_domain`.

**Cost.** One write for each such request.
