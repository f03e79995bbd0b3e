# api-viewer-drowns-the-events: a viewer's refused requests kept losses from the pager

**Fixed.** Found by an independent check of the API, by a model.

**How it shows.** At 12,000 refusals a second, a webhook missed 14 of 20 `lost` events, and the audit trail lost an admin's entry.

**Cause.** Each refusal was an event, with no limit.

**Fix.** A controller stores 1,000 refusals of a token at once, and then one every 10 s. The rest go to its log, and the next stored one counts them.

**Tests.** `viewer_drowns_the_events`, in two forms.

**Cost.** A token that is refused for a whole weekend still takes about 18,000 of the 250,000 places, at each controller.
