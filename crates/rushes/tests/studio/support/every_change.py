"""Run in a project, with `prepare`, `check`, or one of the names that `prepare` prints.

A case gets ready in a folder of its own, prints a line, and makes its last call once it has read one.
`check` tells whether a colleague finds each case's outcome.
"""
import ctypes, fcntl, os, sqlite3, sys

def put(path, text):
    with open(path, "w") as file:
        file.write(text)

def get(path):
    return open(path).read()

def edited(flags=0):
    file = os.open("f", os.O_RDWR | flags)
    os.read(file, 2), os.lseek(file, 0, 0)
    return file

def written():
    file = edited()
    os.write(file, b"v2")
    return file

def then(first, last):
    """`last` is given what `first` has returned."""
    def case():
        ready = first()
        return lambda: last(ready)
    return case

def call(last):
    return lambda: last

def locked(lock):
    def first():
        file = edited()
        lock(file, fcntl.LOCK_EX), os.write(file, b"v2")
        return file
    return first

def crowded_marker():
    for _ in range(600):
        os.open("/dev/null", os.O_RDONLY)
    return os.open("DONE", os.O_WRONLY | os.O_CREAT)

def unlinked():
    file = written()
    os.unlink("f")
    return file

def mapped(forks):
    def case():
        libc, file = ctypes.CDLL(None), edited()
        libc.mmap.restype = ctypes.c_void_p
        at = ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(2), 3, 1, file, ctypes.c_long(0)))
        os.close(file)
        def last():
            ctypes.memmove(at, b"v2", 2)
            if forks:
                os.wait() if os.fork() else os._exit(0)
            libc.munmap(at, ctypes.c_size_t(2))
        return last
    return case

def database(journal, synchronous, locking="normal", options=""):
    def case():
        db = sqlite3.connect(f"file:db{options}", isolation_level=None, uri=True)
        db.executescript(f"""pragma locking_mode={locking}; pragma journal_mode={journal};
            pragma synchronous={synchronous}; create table t (it); begin; insert into t values (7)""")
        # Closing it would wait too.
        return lambda db=db: db.execute("commit")
    def has_row():
        db = sqlite3.connect("file:db?immutable=1", uri=True)
        return db.execute("select * from t").fetchall() == [(7,)]
    return case, has_row

def is_saved():
    return get("f") == "v2"

def has(name):
    return lambda: os.path.lexists(name)

def lacks(name):
    return lambda: not os.path.lexists(name)

def sync(path):
    os.fsync(os.open(path, os.O_RDONLY))

CASES = {
    "close": (then(written, os.close), is_saved),
    "close-crowded": (then(crowded_marker, os.close), has("DONE")),
    "close-unlinked": (then(unlinked, os.close), lacks("f")),
    "fsync": (then(written, os.fsync), is_saved),
    "fsync-reading": (then(written, lambda _: sync("f")), is_saved),
    "fsync-folder": (call(lambda: (os.unlink("f"), sync("."))), lacks("f")),
    "write": (then(lambda: edited(os.O_DSYNC), lambda it: os.write(it, b"v2")), is_saved),
    "copy": (then(lambda: (os.open("g", os.O_RDONLY), edited(os.O_DSYNC)), lambda it: os.copy_file_range(*it, 2)), is_saved),
    "flock": (then(locked(fcntl.flock), lambda it: fcntl.flock(it, fcntl.LOCK_UN)), is_saved),
    "lockf": (then(locked(fcntl.lockf), lambda it: fcntl.lockf(it, fcntl.LOCK_UN)), is_saved),
    "downgrade": (then(locked(fcntl.lockf), lambda it: fcntl.lockf(it, fcntl.LOCK_SH)), is_saved),
    "munmap": (mapped(False), is_saved),
    "munmap-forked": (mapped(True), is_saved),
    "mknod": (call(lambda: os.mknod("new")), has("new")),
    "mkdir": (call(lambda: os.mkdir("new")), has("new")),
    "rmdir": (call(lambda: os.rmdir("d")), lacks("d")),
    "symlink": (call(lambda: os.symlink("f", "new")), has("new")),
    "link": (call(lambda: os.link("f", "new")), has("new")),
    "rename": (call(lambda: os.rename("f", "new")), has("new")),
    "rename-over": (call(lambda: os.rename("g", "f")), is_saved),
    "rename-folder": (call(lambda: os.rename("d", "new")), has("new")),
    "truncate-by-path": (call(lambda: os.truncate("f", 1)), lambda: get("f") == "v"),
    "chmod": (call(lambda: os.chmod("f", 0o700)), lambda: os.stat("f").st_mode & 0o777 == 0o700),
    "utime": (call(lambda: os.utime("f", (7, 7))), lambda: os.stat("f").st_mtime == 7),
    "setxattr": (call(lambda: os.setxattr("f", "user.new", b"7")), lambda: "user.new" in os.listxattr("f")),
    "removexattr": (call(lambda: os.removexattr("g", "user.old")), lambda: not os.listxattr("g")),
    "sqlite-nolock": database("delete", "off", options="?nolock=1"),
}
for journal in "delete", "truncate", "persist", "memory", "off", "wal":
    for synchronous, locking in ("full", "normal"), ("off", "normal"), ("full", "exclusive"), ("off", "exclusive"):
        # Nothing tells the mount of those commits.
        if journal not in ("memory", "off") or (synchronous, locking) != ("off", "exclusive"):
            CASES[f"sqlite-{journal}-{synchronous}-{locking}"] = database(journal, synchronous, locking)

if sys.argv[1] == "prepare":
    for name in CASES:
        os.makedirs(f"{name}/d"), put(f"{name}/f", "v1"), put(f"{name}/g", "v2")
        os.setxattr(f"{name}/g", "user.old", b"7")
        print(name)
elif sys.argv[1] == "check":
    for name, (_, is_there) in CASES.items():
        os.chdir(name)
        if not is_there():
            print(name)
        os.chdir("..")
else:
    os.chdir(sys.argv[1])
    last = CASES[sys.argv[1]][0]()
    print("ready", flush=True), input()
    last()
    print("done", flush=True), sys.stdin.read()
    os._exit(0)
