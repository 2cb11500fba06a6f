# A revocation without a file missed a fast clock's credential

**Found by** reading the code, and then a test.

**How it showed.** A credential was dated an hour ahead, and moved to its holder. It still worked after its name was revoked.

**Cause.** Only its file told its date, so the revocation ended at the present.

**Fix.** `issue` and `renew` note the date beside the file. With no such note, a revocation reaches a day ahead, which is as far as a certificate can be and yet be valid. The name's next credential is dated after that.

**Test.** `TestARevocationWithoutAFileEndsACredentialFromAFastClock`.

**Cost.** One more small file for each name.
