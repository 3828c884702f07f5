"""Builds the Python package. CMake builds its extension, with the client library inside."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

ROOT = Path(__file__).resolve().parent


class BuildWithCMake(build_ext):
    def build_extension(self, extension):
        folder = Path(self.build_temp).resolve()
        options = [
            "-DSTRAKE_PROGRAMS=OFF",
            "-DSTRAKE_PYTHON=ON",
            f"-DPython_EXECUTABLE={sys.executable}",
        ]
        subprocess.run(["cmake", "--fresh", "-S", ROOT, "-B", folder, *options], check=True)
        jobs = str(len(os.sched_getaffinity(0)))
        subprocess.run(["cmake", "--build", folder, "-j", jobs, "-t", "strake_python"], check=True)
        target = Path(self.get_ext_fullpath(extension.name))
        target.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(folder / "python" / "strake" / target.name, target)


setup(
    version=re.search(r"project\(Strake VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())[1],
    packages=["strake"],
    package_dir={"": "python"},
    package_data={"strake": ["py.typed", "*.pyi"]},
    ext_modules=[Extension("strake._native", sources=[])],
    cmdclass={"build_ext": BuildWithCMake},
    options={"build": {"build_base": "build-python"}},
)
