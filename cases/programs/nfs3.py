"""A plain NFS 3 client for this machine's loopback address. Like a kernel's, it keeps the handles that it has been given."""
import random, socket, struct


def words(*numbers): return struct.pack(f">{len(numbers)}I", *numbers)


def text(data):
    data = data.encode() if isinstance(data, str) else data
    return words(len(data)) + data + bytes(-len(data) % 4)


class Reply:
    def __init__(self, data): self.data, self.at = data, 24
    def take(self, count): self.at += count; return self.data[self.at - count:self.at]
    def word(self): return int.from_bytes(self.take(4), "big")
    def text(self): count = self.word(); return self.take(count + -count % 4)[:count]
    def attr(self): return dict(zip("type mode nlink uid gid size used rdev fsid ino atime mtime ctime".split(), struct.unpack(">5I8Q", self.take(84))))
    def maybe_attr(self): return self.word() and self.attr()


def connect(port):
    while True:
        try:
            return socket.create_connection(("127.0.0.1", port), source_address=("127.0.0.1", random.randrange(600, 1000))).makefile("rwb")
        except OSError as error:
            if error.errno not in (98, 99):
                raise


class Client:
    def __init__(self, export, uid=2000, gid=2000, groups=()):
        self.user = text(words(0) + text("desk") + words(uid, gid, len(groups), *groups))
        port = self.rpc(connect(111), 100000, 2, 3, words(100005, 3, 6, 0)).word()
        reply = self.rpc(connect(port), 100005, 3, 1, text(export))
        assert reply.word() == 0
        self.root, self.server = reply.text(), connect(2049)

    def rpc(self, server, program, version, procedure, body):
        call = words(random.getrandbits(32), 0, 2, program, version, procedure, 1) + self.user + words(0, 0) + body
        server.write(words(1 << 31 | len(call)) + call), server.flush()
        data, mark = b"", 0
        while not mark >> 31:
            mark, = struct.unpack(">I", server.read(4))
            data += server.read(mark % 2**31)
        return Reply(data)

    def call(self, procedure, *body):
        reply = self.rpc(self.server, 100003, 3, procedure, b"".join(body))
        if status := reply.word():
            raise OSError({66: 39, 70: 116, 63: 36}.get(status, status), f"NFS status {status}")
        return reply

    def made(self, reply): reply.word(); return reply.text()
    def stat(self, handle): return self.call(1, text(handle)).attr()
    def setattr(self, handle, mode=None, uid=None, gid=None, size=None):
        self.call(2, text(handle), *(words(0) if v is None else words(1, v) for v in (mode, uid, gid)), words(0) if size is None else words(1, 0, size), words(0, 0, 0))
    def lookup(self, handle, path):
        for name in path.split("/"):
            handle = self.call(3, text(handle), text(name)).text()
        return handle
    def read(self, handle, offset=0, count=1 << 20):
        reply = self.call(6, text(handle), words(0, offset, count))
        reply.maybe_attr(), reply.take(8)
        return reply.text()
    def write(self, handle, offset, data): self.call(7, text(handle), words(0, offset, len(data), 2), text(data))
    def create(self, parent, name, mode=0o666, guarded=1): return self.made(self.call(8, text(parent), text(name), words(guarded, 1, mode, 0, 0, 0, 0, 0)))
    def mkdir(self, parent, name, mode=0o777): return self.made(self.call(9, text(parent), text(name), words(1, mode, 0, 0, 0, 0, 0)))
    def unlink(self, parent, name): self.call(12, text(parent), text(name))
    def rmdir(self, parent, name): self.call(13, text(parent), text(name))
    def rename(self, parent, name, to, new): self.call(14, text(parent), text(name), text(to), text(new))
    def link(self, handle, to, new): self.call(15, text(handle), text(to), text(new))
    def list(self, handle):
        names, cookie, verifier = [], bytes(8), bytes(8)
        while True:
            reply = self.call(16, text(handle), cookie, verifier, words(8192))
            reply.maybe_attr()
            verifier = reply.take(8)
            while reply.word():
                reply.take(8), names.append(reply.text().decode())
                cookie = reply.take(8)
            if reply.word():
                return [name for name in names if name not in (".", "..")]
