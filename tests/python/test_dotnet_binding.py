"""The .NET package binds all of the C header. This only reads the two, so it needs no .NET."""

import re
import unittest
from pathlib import Path

SOURCE = Path(__file__).parents[2]
HEADER = re.sub(r"(?s)/\*.*?\*/", "", (SOURCE / "include/strake/strake.h").read_text())
PACKAGE = {path.name: path.read_text() for path in (SOURCE / "dotnet/Interop").glob("*.cs")}
DECLARATIONS = ("Native.cs", "Structs.cs", "ErrorCode.cs")
USES = "".join(
    path.read_text() for path in (SOURCE / "dotnet").rglob("*.cs") if path.name not in DECLARATIONS
)

TYPES = {
    "char": "byte",
    "int32_t": "int",
    "int64_t": "long",
    "size_t": "nuint",
    "strake_body": "nint",
    "strake_code": "ErrorCode",
    "strake_commit_number": "ulong",
    "strake_file_id": "FileId",
    "strake_index_id": "IndexId",
    "strake_object_id": "ObjectId",
    "uint32_t": "uint",
    "uint64_t": "ulong",
}
HANDLES = re.findall(r"typedef struct (\w+) \1;", HEADER)


def normal(text):
    return " ".join(text.replace("@", "").split())


def in_c_sharp(text):
    text = re.sub(r"\bconst\b\s*|(?<=\()void(?=\))", "", text)
    text = re.sub(rf"\b(?:{'|'.join(HANDLES)})\*|void\*(?= (?:handle|context)\b)", "nint", text)
    return normal(
        re.sub(r"\w+", lambda word: TYPES.get(word[0], word[0]), text).replace("* *", "**")
    )


class Binding(unittest.TestCase):
    maxDiff = None

    def test_every_function_is_declared_alike_and_called(self):
        declared = re.findall(r"^(\w[\w *]* (strake_\w+)\([^)]*\));", HEADER, re.MULTILINE)
        functions = {name: in_c_sharp(whole) for whole, name in declared}
        del functions["strake_text"]  # It only measures a C string.
        bound = re.findall(r"extern ([^(]* (strake_\w+)\([^)]*\));", PACKAGE["Native.cs"])
        self.assertEqual({name: normal(whole) for whole, name in bound}, functions)
        self.assertEqual([name for name in functions if not re.search(rf"\b{name}\b", USES)], [])

    def test_every_struct_has_the_same_fields(self):
        structs = dict(re.findall(r"typedef struct (\w+) \{([^}]*)\}", HEADER))
        bound = re.findall(r"struct (\w+)\s*\{([^}]*)\}", PACKAGE["Structs.cs"])
        self.assertEqual(
            {name: normal(re.sub(r"public (fixed )?", "", fields)) for name, fields in bound},
            {name: in_c_sharp(fields) for name, fields in structs.items()},
        )
        self.assertIn("strake_error", structs)

    def test_every_code_has_its_number_and_its_exception(self):
        listed = re.search(r"STRAKE_OK = 0,([^}]*)", HEADER)[1]
        codes = {
            name.title().replace("_", ""): number
            for name, number in re.findall(r"STRAKE_(\w+) = (\d+)", listed)
        }
        bound = dict(re.findall(r"(\w+) = (\d+)", PACKAGE["ErrorCode.cs"]))
        self.assertEqual(bound, {"None": "0", **codes})
        thrown = re.findall(r"ErrorCode\.(\w+) =>", PACKAGE["Errors.cs"])
        self.assertEqual({*thrown, "OtherError"}, set(codes))


if __name__ == "__main__":
    unittest.main()
