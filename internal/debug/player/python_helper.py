"""Runs in a disposable copy of a stopped Python process, on behalf of the debugger.

The copy has no file system, so only built-in modules may be imported. It exchanges
messages with the debugger over CHANNEL. A message is fields joined by NUL, the first of
which is its type. python.go is the other end.
"""

import posix
import sys

CHANNEL = 1000
MAX_MESSAGE_SIZE = 60000
MAX_VALUE_LENGTH = 2000
MAX_SECRET_LENGTH = 512


def send_message(*fields):
    text = "\0".join(str(field).replace("\0", "\\x00") for field in fields)
    posix.write(CHANNEL, text.encode("utf-8", "backslashreplace")[:MAX_MESSAGE_SIZE])


def request_text(*fields):
    send_message(*fields)
    return b"".join(iter(lambda: posix.read(CHANNEL, MAX_MESSAGE_SIZE), b""))


def list_frames(frame):
    frames = []
    while frame:
        frames.append(frame)
        frame = frame.f_back
    return frames


def format_value(value):
    try:
        text = repr(value)
    except Exception as error:
        text = "<repr raised %s>" % type(error).__name__
    return text if len(text) <= MAX_VALUE_LENGTH else text[:MAX_VALUE_LENGTH] + "..."


def send_secret_candidates(frames: list) -> None:
    """Sends the names and values of the short strings in the script's own frames and modules, of which the debugger masks the secret ones."""
    scopes = [frame.f_locals for frame in frames if "/lib/python" not in frame.f_code.co_filename]
    for module in list(sys.modules.values()):
        if type(module) is type(sys) and "/lib/python" not in str(module.__dict__.get("__file__", "/lib/python")):
            scopes.append(module.__dict__)
    for scope in scopes:
        try:
            pairs = [pair for pair in list(scope.items()) if type(pair[0]) is type(pair[1]) is str and len(pair[1]) <= MAX_SECRET_LENGTH]
        except Exception:  # the locals of eval may be any mapping
            pairs = []
        send_message("candidates", *(field for pair in pairs for field in pair))


def send_stack(frames, _frame, _argument):
    for frame in frames:
        send_message("frame", frame.f_code.co_filename, frame.f_lineno, frame.f_code.co_name)


def send_variables(_frames, frame, _argument):
    definition_types = (type, type(sys), type(send_message), type(len))
    for name, value in list(frame.f_locals.items()):
        if not name.startswith("__") and not isinstance(value, definition_types):
            send_message("variable", name, format_value(value))


def send_value(_frames, frame, expression):
    # Merged scopes make local variables visible inside comprehensions.
    send_message("variable", expression, format_value(eval(expression, dict(frame.f_globals, **frame.f_locals))))


class Console:
    """The debugger's terminal, as a text file."""

    def write(self, text):
        for offset in range(0, len(text), MAX_MESSAGE_SIZE // 8):
            send_message("output", text[offset:offset + MAX_MESSAGE_SIZE // 8])

    def readline(self):
        return request_text("input").decode("utf-8", "replace")

    def flush(self):
        pass


class StandardLibraryImporter:
    """Imports the modules that pdb needs, and that the script never loaded, from the debugger's machine."""

    def find_spec(self, name, _path=None, _target=None):
        version = "python%d.%d%s" % (sys.version_info[0], sys.version_info[1], "t" if "t" in sys.abiflags else "")
        for prefix in (sys.base_prefix, "/usr"):
            for suffix in (".py", "/__init__.py"):
                path = "%s/lib/%s/%s%s" % (prefix, version, name.replace(".", "/"), suffix)
                source = request_text("module", path)
                if source:
                    module_spec = sys.modules["_frozen_importlib"].ModuleSpec
                    return module_spec(name, self, origin=path, loader_state=source, is_package=suffix != ".py")
        return None

    def create_module(self, _spec):
        return None

    def exec_module(self, module):
        exec(compile(module.__spec__.loader_state, module.__spec__.origin, "exec"), module.__dict__)


def read_recorded_lines(path, _module_globals=None):
    return request_text("source", path).decode("utf-8", "replace").splitlines(True)


class PlaceholderModule(type(sys)):
    """Replaces a module that cannot be loaded. Each of its attributes is a function that returns an empty tuple."""

    def __getattr__(self, name):
        if name.startswith("__"):
            raise AttributeError(name)
        return lambda *_arguments: ()


def import_pdb():
    try:
        return __import__("pdb")
    except ImportError:
        loaded_names = set(sys.modules)
    # These need extension modules in some builds. pdb uses them only to step, attach, parse its command line and color output.
    names = {"_opcode", "_pyrepl", "_pyrepl.utils", "argparse", "asyncio", "selectors", "socket", "tempfile"}
    sys.modules.update((name, PlaceholderModule(name)) for name in names - loaded_names)
    pdb = __import__("pdb")
    # An import at the prompt must fail instead of returning a placeholder, or a module that was built from one.
    for name in (names | {"dis", "opcode"}) - loaded_names:
        sys.modules.pop(name, None)
    return pdb


def run_pdb(_frames, frame, _argument):
    sys.meta_path.append(StandardLibraryImporter())
    try:
        import linecache
        pdb = import_pdb()
    except ImportError as error:
        raise RuntimeError("pdb needs the standard library of Python %d.%d on this machine, and can load no extension "
                           "module that the script did not load: %s"
                           % (sys.version_info[0], sys.version_info[1], error))
    linecache.getlines = read_recorded_lines
    sys.stdin = sys.stdout = sys.stderr = console = Console()
    session = pdb.Pdb(stdin=console, stdout=console, nosigint=True, readrc=False)
    session.reset()
    session.interaction(frame, None)


def run_command(caller, command, frame_index, argument):
    """Runs a command in the frames that called the frame caller."""
    frames = list_frames(caller.f_back)
    try:
        if frame_index >= len(frames):
            raise IndexError("the stack has %d frames, so frame %d does not exist" % (len(frames), frame_index))
        commands = {"stack": send_stack, "variables": send_variables, "evaluate": send_value, "pdb": run_pdb}
        if command != "stack":
            send_secret_candidates(frames)
        commands[command](frames, frames[frame_index], argument)
    except BaseException as error:
        send_message("error", "%s: %s" % (type(error).__name__, error))
