# init-overwrites-what-is-there: a second `ferry init` undid edits, and could replace the first tokens

**Fixed.**

**Found by.** An independent check of the store, by a model.

**How it showed.** It wrote `admin.toml` anew. If the list of tokens had been moved away, it replaced `admin.token`, and `ferry keys token` began a list of one.

**Cause.** The client files were always written, and only the list showed that tokens had been made.

**Fix.** In a client file that is there, `init` changes only the list of controllers, and only if that is as it left it. Otherwise it names each controller that the file lacks. It makes no list of tokens while a first token is in use, and after a run that was cut short it keeps the secrets that are there. `ferry keys token` refuses without the list.

**Test.** `init_overwrites_what_is_there`, also with `tokens`.

**Cost.** To get new first tokens, remove the two `.token` files as well as the list.
