# The runbook took a cell out while its mail was still due

Status: mended

**Found by** a tester.

**How it showed.** A cell was taken out once its tokens had expired and its calls had ended. A receiver that had been killed came back a minute later, and got nothing. It did not end `settled`.

**Cause.** The procedure forgot that mail is kept, and can be collected, for longer than that.

**Fix.** The procedure, and the advice of `publish`, now wait until the mail has expired.

**Tests.** None: the mistake was in the documents, and the program is unchanged. The tester's control, which kept the cell, delivered the message.
