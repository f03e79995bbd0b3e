# api-viewer-fills-the-api: a viewer's event streams locked admins out

**Fixed.** Found by an independent check of the API, by a model.

**How it shows.** With 1,024 streams open, an admin's cordon exited with 3.

**Cause.** Every request with a token kept its place.

**Fix.** Each operator or admin keeps at most a quarter of the places, and so do all viewers together. Further requests are still answered, but a newcomer may displace them. To refuse them would have taken away what works on a controller with room.

**Tests.** `viewer_fills_the_api`.

**Cost.** None.
