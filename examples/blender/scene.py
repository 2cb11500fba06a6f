"""Saves a small animated scene: blender -b -P scene.py -- FILE FRAMES"""

import math
import sys

import bpy

path, frames = sys.argv[-2], int(sys.argv[-1])

bpy.data.objects.remove(bpy.data.objects["Cube"])
bpy.ops.mesh.primitive_plane_add(size=20, location=(0, 0, -1.2))
bpy.ops.mesh.primitive_monkey_add(size=3)
monkey = bpy.context.object
for frame in range(1, frames + 1):
    monkey.rotation_euler.z = 2 * math.pi * frame / frames
    monkey.keyframe_insert("rotation_euler", frame=frame)

scene = bpy.context.scene
scene.frame_end = frames
scene.render.engine = "CYCLES"
scene.render.resolution_x, scene.render.resolution_y = 320, 180
scene.cycles.samples = 32
scene.cycles.use_denoising = False  # Debian builds Blender without a denoiser
bpy.ops.wm.save_as_mainfile(filepath=path)
