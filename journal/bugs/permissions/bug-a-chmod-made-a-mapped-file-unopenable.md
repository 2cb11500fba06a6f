# A chmod made a mapped file unopenable

**Found by** a tester, a model, with `mapped-file-opens-after-a-chmod`.

**Cause.** The mount settles a new mode by asking for the attributes itself, until the kernel keeps a reply. For a file that can be stored to, each such reply went through `Table.Found`, whose notice makes the kernel ignore it. After 256 tries the open gave `ESTALE`.

**Fix.** That notice keeps a new mtime from dropping pages. These replies have the kernel's own mtime, so `Table.Offered` leaves it out. It still goes by the table's size, since a size read from the kernel could be older than a write.
