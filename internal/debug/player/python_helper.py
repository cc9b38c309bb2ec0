"""Runs in a disposable copy of a stopped Python process, on behalf of the debugger.

The copy has no file system, so only built-in modules may be imported. It exchanges
messages with the debugger over CHANNEL. A message is fields joined by NUL, the first of
which is its type. python.go is the other end.
"""

import posix
import sys

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import FrameType, TracebackType
    from typing import Any, Iterable

    # Each frame with its line, the innermost first.
    Stack = list[tuple[FrameType, int]]

CHANNEL = 1000
MAX_MESSAGE_SIZE = 60000
MAX_VALUE_LENGTH = 6000
MAX_MEMBER_COUNT = 1000
# Bounds on the search for secrets.
MAX_SEARCHED_COUNT = 2000
MAX_SEARCHED_MEMBER_COUNT = 100
MAX_NAME_LENGTH = 24


def send_message(*fields: object) -> None:
    text = "\0".join(str(field).replace("\0", "\\x00") for field in fields)
    posix.write(CHANNEL, text.encode("utf-8", "backslashreplace")[:MAX_MESSAGE_SIZE])


def request_text(*fields: object) -> bytes:
    send_message(*fields)
    return b"".join(iter(lambda: posix.read(CHANNEL, MAX_MESSAGE_SIZE), b""))


def list_traceback(traceback: "TracebackType | None") -> "Stack":
    stack = []
    while traceback:
        stack.append((traceback.tb_frame, traceback.tb_lineno))
        traceback = traceback.tb_next
    return stack[::-1]


def list_frames(frame: "FrameType | None") -> "Stack":
    """While the interpreter reports an uncaught exception, returns the frames of that instead."""
    stack = []
    while frame:
        stack.append((frame, frame.f_lineno))
        frame = frame.f_back
    if stack:
        code = stack[-1][0].f_code
        is_hook = code is getattr(sys.excepthook, "__code__", None)
        if not is_hook and not code.co_filename.endswith(("/traceback.py", "importlib._bootstrap>")):
            return stack
    return list_traceback(getattr(sys, "last_traceback", None)) or stack


def shorten_text(text: str) -> str:
    return text if len(text) <= MAX_VALUE_LENGTH else text[:MAX_VALUE_LENGTH] + "..."


def format_value(value: object) -> str:
    try:
        text = repr(value)
    except Exception as error:
        text = "<repr raised %s>" % type(error).__name__
    return shorten_text(text)


def list_members(value: object) -> "Iterable[tuple[Any, Any]]":
    """Calls no method that a subclass may have replaced."""
    if isinstance(value, dict):
        return ((format_value(key), member) for key, member in dict.items(value))
    for container in (list, tuple, set, frozenset):
        if issubclass(type(value), container):
            return enumerate(container.__iter__(value))
    names = [name for base in type(value).__mro__ for name in base.__dict__.get("__slots__", ())]
    slots = [(name, getattr(value, name)) for name in names if not name.startswith("__") and hasattr(value, name)]
    return slots + list(getattr(value, "__dict__", {}).items())


def list_reachable(members: "Iterable[tuple[Any, Any]]") -> "list[tuple[Any, Any]]":
    """Returns members and what they contain, breadth first."""
    reached = list(members)[:MAX_SEARCHED_COUNT]
    visited = set()
    for _, value in reached:
        kind = type(value)
        if len(reached) >= MAX_SEARCHED_COUNT:
            break
        if id(value) in visited or issubclass(kind, (type, type(sys), type(send_message))):
            continue
        visited.add(id(value))
        if issubclass(kind, dict):
            members = dict.items(value)
        elif issubclass(kind, (list, tuple)):
            members = enumerate((list if issubclass(kind, list) else tuple).__iter__(value))
        else:
            members = get_attributes(value).items()
        reached.extend(member for _, member in zip(range(MAX_SEARCHED_MEMBER_COUNT), members))
    return reached


def get_attributes(value: object) -> "dict[str, Any]":
    """Ignores a __dict__ that is a property, as that of a proxy is."""
    try:
        for base in type(value).__mro__:
            descriptor: "Any" = base.__dict__.get("__dict__")
            if type(descriptor).__name__ in ("getset_descriptor", "member_descriptor"):
                return descriptor.__get__(value)
    except Exception:  # from a metaclass or an extension type
        pass
    return {}


def list_variables(scope: "Any") -> "list[tuple[Any, Any]]":
    try:
        return [item for item in list(scope.items()) if not str(item[0]).startswith("__")]
    except Exception:  # the locals of eval may be any mapping
        return []


def send_secrets(stack: "Stack") -> None:
    """Sends the strings that have a secret name in any frame or in the script's own modules, so that they are also
    masked under another name."""
    scopes = [frame.f_locals for frame, _ in stack] + [frame.f_globals for frame, _ in reversed(stack)]
    for module in list(sys.modules.values()):
        if type(module) is type(sys) and "/lib/python" not in str(module.__dict__.get("__file__", "/lib/python")):
            scopes.append(module.__dict__)
    variables = [item for scope in {id(scope): scope for scope in scopes}.values() for item in list_variables(scope)]
    send_named_secrets(list_reachable(variables))
    strings = [item for item in variables[MAX_SEARCHED_COUNT:] if type(item[1]) is str]
    for start in range(0, len(strings), MAX_SEARCHED_COUNT):
        send_named_secrets(strings[start:start + MAX_SEARCHED_COUNT])


def send_named_secrets(variables: "list[tuple[Any, Any]]") -> None:
    named = [(name[-MAX_NAME_LENGTH:], value) for name, value in variables if type(name) is str]
    secrets = [named[int(index)][1] for index in request_text("names", *(name for name, _ in named)).split()]
    secrets += [item for value in secrets if type(value) is list for item in value[:MAX_SEARCHED_MEMBER_COUNT]]
    texts = [value.decode("utf-8", "backslashreplace") if type(value) is bytes else value for value in secrets]
    for text in {text for text in texts if type(text) is str}:
        send_message("secrets", text[:MAX_VALUE_LENGTH])


def send_variable(name: object, value: object) -> None:
    try:
        has_members = any(True for _ in list_members(value))
    except Exception:
        has_members = False
    send_message("variable", name, format_value(value), type(value).__name__, has_members)


def send_members(members: "Iterable[tuple[Any, Any]]", path: "list[int]") -> None:
    """Sends members or, if there is a path, the members of the one that its indexes lead to."""
    for index, (name, value) in enumerate(members):
        if path and index == path[0]:
            send_message("context", format_value(value))
            return send_members(list_members(value), path[1:])
        if index == MAX_MEMBER_COUNT:
            return send_message("variable", "...", "only the first %d are listed" % MAX_MEMBER_COUNT)
        if not path:
            send_variable(name, value)


def send_stack(stack: "Stack") -> None:
    for frame, line in stack:
        send_message("frame", frame.f_code.co_filename, line, frame.f_code.co_name)


def get_exception() -> "Any":
    """Returns the uncaught exception, or else the one that module traceback formats, or else the handled one."""
    error = sys.exc_info()[1]
    frame: "FrameType | None" = sys._getframe()
    while frame:
        if frame.f_globals.get("__name__") == "traceback":
            error = next((value for value in frame.f_locals.values() if issubclass(type(value), BaseException)), error)
        frame = frame.f_back
    return getattr(sys, "last_value", error)


def send_exception(_stack: "Stack") -> None:
    error = get_exception()
    entry = getattr(error, "__traceback__", None)
    send_secrets(list_traceback(entry))
    while entry and entry.tb_next:
        entry = entry.tb_next
    if entry:
        text = ": ".join(filter(None, [type(error).__name__, shorten_text(str(error))]))
        send_message("exception", text, hasattr(sys, "last_value"), entry.tb_frame.f_code.co_filename,
                     "%d %d %d %d" % (id(entry), object.__basicsize__, entry.tb_lineno or 0, entry.tb_lasti))


def get_frame(stack: "Stack", index: int) -> "FrameType":
    if index >= len(stack):
        raise IndexError("the stack has %d frames, so frame %d does not exist" % (len(stack), index))
    return stack[index][0]


def send_variables(stack: "Stack", frame_index: int, scope: str, path: "list[int]") -> None:
    frame = get_frame(stack, frame_index)
    is_module = getattr(frame, scope) is frame.f_globals
    definition_types = (type, type(sys), type(send_message), type(len)) if is_module else ()
    variables = list(getattr(frame, scope).items())
    send_members(((name, value) for name, value in variables
                  if not name.startswith("__") and not issubclass(type(value), definition_types)), path)


def send_value(stack: "Stack", frame_index: int, expression: str, path: "list[int]") -> None:
    frame = get_frame(stack, frame_index)
    # Merged scopes make local variables visible inside comprehensions.
    send_members([(expression, eval(expression, dict(frame.f_globals, **frame.f_locals)))], path)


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
    # These need extension modules in some builds. pdb uses them only to step, attach, parse its command line
    # and color output.
    names = {"_opcode", "_pyrepl", "_pyrepl.utils", "argparse", "asyncio", "selectors", "socket", "tempfile"}
    sys.modules.update((name, PlaceholderModule(name)) for name in names - loaded_names)
    pdb = __import__("pdb")
    # An import at the prompt must fail instead of returning a placeholder, or a module that was built from one.
    for name in (names | {"dis", "opcode"}) - loaded_names:
        sys.modules.pop(name, None)
    return pdb


def run_pdb(stack: "Stack", frame_index: int) -> None:
    frame = get_frame(stack, frame_index)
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


def run_command(caller: "FrameType", is_post_mortem: bool, command: str, *arguments: object) -> None:
    """Runs a function of this file on the frames that called the frame caller."""
    try:
        stack = list_traceback(get_exception().__traceback__) if is_post_mortem else list_frames(caller.f_back)
        if command != "send_stack":
            send_secrets(stack)
        globals()[command](stack, *arguments)
    except BaseException as error:
        send_message("error", "%s: %s" % (type(error).__name__, error))
