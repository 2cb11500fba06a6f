"""Decodes every frame and compares it with its reference: blender -b -P check.py -- FRAMES REFERENCES"""

import pathlib
import sys

import bpy


def pixels(path):
    return bpy.data.images.load(str(path)).pixels[:]


frames, references = map(pathlib.Path, sys.argv[-2:])
for reference in sorted(references.glob("*.png")):
    want = pixels(reference)
    if not want or pixels(frames / reference.name) != want:
        raise SystemExit(f"{reference.name} is wrong")
    print(f"checked {reference.name}")
