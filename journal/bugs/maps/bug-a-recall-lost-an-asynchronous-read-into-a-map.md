# A recall lost an asynchronous read into a map

**Found by** an independent test of direct reads into maps.

**How it showed.** A program read with `O_DIRECT` and `io_submit` into a shared map, while another node wrote to the file. The bytes were not in the file, and `msync` succeeded. A search for holes on its own node did the same to a blocking read.

**Cause.** A recall waited for pages that the kernel would not reclaim only while it saw a thread asleep in a read. Other drops looked for no read at all.

**Fix.** If the program has set up Linux AIO or io_uring, the recall also waits for a page that stays though no mapper has it in its page tables. Something else then holds it.
A local call cannot wait, since it may hold the file's lock, and nor can a mount whose delegation may have lapsed. Their drops fail the next sync if a read is seen. That is a refusal, and no cure.

**Test.** `recall-waits-for-any-direct-read-into-a-map`, `local-drop-tells-of-a-direct-read-into-a-map`.

**Cost.** Such a recall reads the mappers' `pagemap`. Any other drop reads their `fdinfo`. A page that a pipe holds is taken for one that is being read into.
