import bpy,os,random
random.seed(1)
for i in range(24):
    bpy.ops.mesh.primitive_monkey_add(location=(random.uniform(-4,4),random.uniform(-4,4),random.uniform(0,2)),rotation=(0,0,random.random()*6))
    o=bpy.context.object; m=o.modifiers.new('s','SUBSURF'); m.levels=2; bpy.ops.object.modifier_apply(modifier='s')
    for v in o.data.vertices: v.co.x+=random.gauss(0,.002); v.co.y+=random.gauss(0,.002); v.co.z+=random.gauss(0,.002)
bpy.ops.mesh.primitive_plane_add(size=100,location=(0,0,-1))
bpy.data.lights[0].color=(1,.8,.55)
bpy.data.worlds[0].node_tree.nodes['Background'].inputs[0].default_value=(.1,.17,.3,1)
d=os.getcwd()+'/'
bpy.ops.wm.save_as_mainfile(filepath=d+'scene.blend',compress=False)
bpy.ops.wm.save_as_mainfile(filepath=d+'scene-packed.blend',compress=True,copy=True)
bpy.ops.mesh.primitive_cube_add(); bpy.context.object.name='Added'
bpy.ops.wm.save_as_mainfile(filepath=d+'scene-edited.blend',compress=False,copy=True)
s=bpy.context.scene; s.render.engine='CYCLES'; s.cycles.samples=2; s.cycles.use_denoising=False; s.render.threads_mode='FIXED'; s.render.threads=4
bpy.ops.render.render()
i=s.render.image_settings; i.file_format='OPEN_EXR'; i.color_mode='RGB'; i.color_depth='16'
for c in ('NONE','ZIP','PIZ'):
    i.exr_codec=c; bpy.data.images['Render Result'].save_render(d+'render-%s.exr'%c.lower())
